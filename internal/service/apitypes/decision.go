package apitypes

// HeaderDecision marks a response of /v1/authorize as a decision, which a 200 or 403 of another server is not.
const HeaderDecision = "Epilog-Decision"

// The values of HeaderDecision.
const (
	DecisionAllow = "allow"
	DecisionDeny  = "deny"
)
