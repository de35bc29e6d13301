# The title of a dashboard in a background tab was 20 s late

**Found by** an independent tester (a model).

**How it showed.** After the majority was lost, the title of a background tab stayed healthy for 20 s. The manual promises 3 s.

**Cause.** A hidden tab slowed every request, including the two cheap ones that decide the title.

**Fix.** The status of the node and of the voters keep their rate, and the title follows each answer without another timer.

**Cost.** A hidden tab makes its node poll the voters about once a second.

**Not measured.** Chromium slows some timers further after five hidden minutes.

**Test.** "a hidden tab keeps polling the health in its title, but not the fleet", in `TestDashboard`.
