# A node in the C locale accepted wrong secrets

**Found by** an independent model tester (operations).

**Symptom.** With Cyrillic secrets in the environment and no locale, the correct password was refused, and any other of the same length was accepted.

**Cause.** The JVM decodes variables in the locale's charset, and ASCII turns every other byte into U+FFFD.

**Fix.** `bin/kindb` replaces the C locale with `C.UTF-8`, which also applies to arguments and paths. A command exits with 2 if a secret in a variable is neither ASCII nor valid UTF-8 in a UTF-8 locale.

**Cost.** Nodes that had such a cluster secret in the C locale do not accept the new release's, so they must be upgraded together. A non-ASCII secret in a locale such as Latin-1 needs a file.

**Test.** `CommandLineTest.refusesASecretThatTheLocaleCannotDecode`.
