# A template's `json` changed text or broke YAML

**Found by** an independent tester (a model).

**How it showed.** A Latin-1 byte became U+FFFD, U+0085 loaded as a space, and DEL made a YAML parser reject the file. `render` exited with 0.

**Cause.** `json.Marshal` replaces invalid UTF-8, and copies characters that YAML does not allow. `fromJSON` replaced invalid UTF-8 and unpaired surrogates in the same way.

**Fix.** Both functions refuse such text. `json` escapes U+007F to U+009F, U+FEFF, U+FFFE and U+FFFF.

**Cost.** A value that is not UTF-8 now fails the rendering.

**Test.** `TestTemplatesRequireEscaping`.
