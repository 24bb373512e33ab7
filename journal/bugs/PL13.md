# PL13: a notification keeps its text after the lock is switched on

**Found by.** an independent test of the app and the tools, by a model

**Symptom.** The sender and the text stayed visible.

**Cause.** The notification changed only with the unread count.

**Fix.** Both switches cancel it.

**Cost.** None.

**Test.** `NotifierTest`
