# PL10: the APK had no license notices

Found by an independent test of the clients, by a model. It is the remainder of [CL41](CL41.md).
