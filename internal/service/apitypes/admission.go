package apitypes

// Admission is how much the leader admits, given the lag that the sites report.
type Admission struct {
	// Writes are refused past WriteLimit, and large transactions fill the log up to
	// StagingLimit. Both are in multiples of the rated load.
	WriteLimit   float64 `json:"write_limit"`
	StagingLimit float64 `json:"staging_limit"`
	// SlowestSite is empty while no site reports. QueueDelayMs is its delay beyond the usual.
	SlowestSite  string `json:"slowest_site,omitempty"`
	QueueDelayMs int64  `json:"queue_delay_ms"`
	// IsLimiting is set while SlowestSite lowers the limits.
	IsLimiting bool `json:"is_limiting"`
}
