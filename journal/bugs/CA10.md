# CA10: a run of expired messages hides later ones

See [LD1](LD1.md).
