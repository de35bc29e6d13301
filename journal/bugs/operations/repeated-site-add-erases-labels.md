# A repeated `site add` erased labels in a bundle

**Found by** an independent tester (a model).

**How it showed.** `region` and `failure-domain` that an operator had added to a site's `epilog.yaml` were empty afterwards, and the command printed "unchanged".

**Cause.** The command wrote the roster's labels into the file, empty ones too, and compared only with the roster.

**Fix.** A label that is not given stays as it is in the file. A given one that changes the file counts as an update. The same code erased `leader-region` and a voter's labels in `member add`, and no longer does.

**Test.** `TestRepeatedSiteAddKeepsEditedLabels`.
