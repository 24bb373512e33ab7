# FD122: a host with an underscore got a misleading error

**Found by.** The tester of other products' public reports.

**Symptom.** The URL of a container was refused as having no host.

**Cause.** `URI.getHost` returns null for it.

**Fix.** Plain HTTP accepts it. For HTTPS, the error names the underscore.

**Cost.** None.

**Test.** `RequestTemplateTest.hostWithAnUnderscoreIsValidOnlyWithoutTls`.
