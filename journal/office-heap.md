# The heap of an office

See [LM2](bugs/LM2.md) and [LM3](bugs/LM3.md).
