package apitypes

// Admission is how much the leader admits, given the lag that the sites report.
type Admission struct {
	// Writes are refused past WriteLimit, and large transactions are sent at up to StagingLimit.
	// Both are in multiples of the rated load: 3,000 changes and 2.3 MB of ordinary JSON a second.
	WriteLimit   float64 `json:"write_limit"`
	StagingLimit float64 `json:"staging_limit"`
	// SlowestSite is empty while no site reports. QueueDelayMs is its delay beyond the usual.
	SlowestSite  string `json:"slowest_site,omitempty"`
	QueueDelayMs int64  `json:"queue_delay_ms"`
	// IsLimiting is set while SlowestSite lowers the limits.
	IsLimiting bool `json:"is_limiting"`
	// The large transactions in progress have StagingBytes before compression, of which StagedBytes are in the log.
	StagedBytes  int64 `json:"staged_bytes,omitzero"`
	StagingBytes int64 `json:"staging_bytes,omitzero"`
}
