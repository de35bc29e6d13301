package apitypes

// HeaderCluster identifies the cluster to which the indexes of a response belong.
const HeaderCluster = "Epilog-Cluster"

// HeaderLogID names the log to which an index belongs; see system.TermList. A request for a scan or a watch that has
// it gets the ID of each index in the response. A watch presents the ID of the index before from_index, or QueryLogID.
const HeaderLogID = "Epilog-Log-Id"

// QueryLogID is the value of HeaderLogID that only asks for IDs.
const QueryLogID = "?"
