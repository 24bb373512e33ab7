# Compact text

230 bytes of UTF-8 hold 76 Devanagari letters. The aim was 200 letters of one alphabet, from a library small enough for the app.

Chosen: SCSU, from ICU4J 79.1. Its codec is three classes of 18 KB that use no other part of the 15 MB jar. BOCU-1 needs ICU's charset module
and its data, and a general compressor with a dictionary needs one for each language; neither was built.

A text is 0xFF and SCSU if that is shorter than UTF-8. No UTF-8 text starts with 0xFF, so stored messages need no migration.

Characters that fit, spaces and punctuation included, for one model-written sentence in each language, repeated:

| Language | UTF-8 | Now |
|---|---|---|
| Nepali | 84 | 228 |
| Thai, Khmer, Burmese, Tamil, Georgian | 78-88 | 227 |
| Bengali, whose full stop is in the Devanagari block | 86 | 218 |
| Russian, Arabic, Greek, Armenian | 121-128 | 227-228 |
| Spanish | 208 | 229 |
| Persian, with zero-width non-joiners | 124 | 192 |
| Vietnamese, whose letters lie in four blocks | 169 | 191 |
| Amharic, a syllabary of three windows | 92 | 146 |
| Chinese | 76 | 114 |

The library is not always lossless: 1,266 of 2,000,000 random mixtures of scripts came back changed. Each one that was printed held a run of private-use
characters, such as U+E052 U+E015 U+FE92. So the sender decodes its own output, and uses UTF-8 if that differs. 2,000,000 random byte strings
decoded without an exception.
