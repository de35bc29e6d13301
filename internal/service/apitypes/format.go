package apitypes

// FindCommonLogFormat returns the newest version of the log's format that every listed node
// reads, apart from those in maintenance. isKnown is false if one of them has not answered.
// A leader must not write a newer version.
func (s *FleetStatus) FindCommonLogFormat() (version int, isKnown bool) {
	version = s.Node.LogFormat
	for i := range s.Sites {
		switch site := &s.Sites[i]; {
		case site.Maintenance:
		case !site.HasAnswered():
			return 0, false
		default:
			version = min(version, site.Report.LogFormat)
		}
	}
	return version, true
}
