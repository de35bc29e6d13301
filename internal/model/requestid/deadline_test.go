package requestid

import "testing"

func TestDeadlinePassesWithElapsedTimeOrItsHistory(t *testing.T) {
	deadline := NewDeadline(3, 100)
	for _, test := range []struct {
		history   uint64
		elapsed   int64
		hasPassed bool
	}{
		{3, 100 + int64(AttemptLifetime), false}, {3, 101 + int64(AttemptLifetime), true}, {4, 100, true},
	} {
		if err := deadline.Check(test.history, test.elapsed); (err != nil) != test.hasPassed {
			t.Errorf("error = %v for %+v", err, test)
		}
		if err := (Deadline{}).Check(test.history, test.elapsed); err != nil {
			t.Errorf("the zero Deadline has passed for %+v: %v", test, err)
		}
	}
}

func FuzzParseDeadline(f *testing.F) {
	for _, text := range []string{"", "1.2", "0.0", "1.-2", "1", "1.2.3", "30s"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseDeadline(text)
		if err == nil && (parsed == Deadline{}) != (text == "") {
			t.Errorf("%q yields %+v, expected the zero Deadline only for an empty text", text, parsed)
		}
		if again, err := ParseDeadline(parsed.String()); err != nil || again != parsed {
			t.Errorf("%+v is parsed again as %+v (error %v)", parsed, again, err)
		}
	})
}
