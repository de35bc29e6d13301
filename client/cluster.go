package client

import (
	"net/http"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// ClusterID returns the ID of the cluster that HighestIndex belongs to, or "" before the first read or write.
func (c *Client) ClusterID() string {
	id, _ := c.clusterID.Load().(string)
	return id
}

// checkCluster fails with HistoryMismatch if response is from another cluster than the indexes of request.
// A cluster that is rebuilt at the same addresses uses the same indexes for other transactions.
func (c *Client) checkCluster(request *call, response *http.Response) error {
	actual := response.Header.Get(apitypes.HeaderCluster)
	if actual == "" || request.path == statusPath {
		return nil
	}
	// A write has had its effect, so it must not fail. The next read reports another cluster.
	if response.Header.Get(apitypes.HeaderStaleness) == "" {
		c.clusterID.CompareAndSwap(nil, actual)
		return nil
	}
	if previous := c.ClusterID(); actual != previous && c.clusterID.Swap(actual) != actual && previous != "" {
		c.highestIndex.Store(0)
	}
	if request.clusterID != "" && request.clusterID != actual {
		return errcode.New(HistoryMismatch, "the endpoint belongs to cluster %.100q, but earlier answers came from %q",
			actual, request.clusterID)
	}
	request.clusterID = actual
	return nil
}
