// Package bundle creates and maintains a deployment directory: the cluster's certificate authority,
// its administrator token, and one relocatable bundle of configuration and credentials for each
// node.
//
// The authority's key never enters a bundle. Commands call Init or Open on the operator's machine;
// a node calls only LoadConfig, on its own bundle.
package bundle
