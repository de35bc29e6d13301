package apitypes

import "fmt"

// IsOlderThan reports whether the site has answered that it cannot read blocks of logFormat.
func (s *SiteStatus) IsOlderThan(logFormat int) bool {
	return s.HasAnswered() && s.Report.LogFormat != 0 && s.Report.LogFormat < logFormat
}

// CheckLogFormat marks the site as behind if it cannot read a log of logFormat. Its own report cannot say
// that: to a node of an older release, the newer blocks are only invalid packets.
func (s *SiteStatus) CheckLogFormat(logFormat int) {
	if s.IsOlderThan(logFormat) {
		s.State, s.NeedsUpgrade = SiteBehind, true
		s.Reason = fmt.Sprintf("needs the upgrade: it reads log format %d, and the log is in format %d",
			s.Report.LogFormat, logFormat)
	}
}
