package cli

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

// longDuration is a flag's duration that may also count days, weeks and years.
type longDuration time.Duration

func (d *longDuration) UnmarshalText(text []byte) error {
	parsed, err := model.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%.64q is not a duration such as 90d, 12h or 1h30m", text)
	}
	*d = longDuration(parsed)
	return nil
}

// pastTime is a flag's time, given as an age, a local date or a time in RFC 3339.
type pastTime time.Time

func (t *pastTime) UnmarshalText(text []byte) error {
	var age longDuration
	if age.UnmarshalText(text) == nil {
		*t = pastTime(time.Now().Add(-time.Duration(age)))
		return nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.ParseInLocation(layout, string(text), time.Local); err == nil {
			*t = pastTime(parsed)
			return nil
		}
	}
	return fmt.Errorf("%.64q is not an age such as 30d or 12h, a date such as 2027-01-31, or a time in RFC 3339", text)
}

// timeToLive is a flag's time to live. Its zero value, which means no expiry, cannot be given.
type timeToLive time.Duration

func (t *timeToLive) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed <= 0 {
		return fmt.Errorf("%.64q is not a positive duration such as 30s or 1h; omit the flag for no expiry", text)
	}
	*t = timeToLive(parsed)
	return nil
}

// positiveDuration is a longDuration whose zero value, which selects a default, cannot be given.
type positiveDuration time.Duration

func (d *positiveDuration) UnmarshalText(text []byte) error {
	err := (*longDuration)(d).UnmarshalText(text)
	if err == nil && *d == 0 {
		return fmt.Errorf("%.64q is not a positive duration", text)
	}
	return err
}
