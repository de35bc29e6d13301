package apitypes

// HeaderCluster identifies the cluster to which the indexes of a response belong.
const HeaderCluster = "Epilog-Cluster"
