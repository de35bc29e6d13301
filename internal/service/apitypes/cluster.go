package apitypes

// HeaderCluster identifies the cluster to which HeaderIndex belongs.
const HeaderCluster = "Epilog-Cluster"
