package client

import (
	"net/http"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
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
	if actual != c.ClusterID() {
		c.adoptCluster(actual)
	}
	if request.clusterID != "" && request.clusterID != actual {
		return errcode.New(HistoryMismatch, "the endpoint belongs to cluster %.100q, but earlier answers came from %q",
			actual, request.clusterID)
	}
	request.clusterID = actual
	return nil
}

func (c *Client) adoptCluster(clusterID string) {
	c.clusterMutex.Lock()
	defer c.clusterMutex.Unlock()
	if previous := c.ClusterID(); previous != clusterID && previous != "" {
		c.indexes.recordReplacement(c.highestIndex.Swap(0))
	}
	c.clusterID.Store(clusterID)
}

// observeClusterIndex is raiseIndex for an index from the response with header. It returns false, and ignores index,
// if c has moved to another cluster since. That cluster may never reach the index, so every read would fail.
func (c *Client) observeClusterIndex(header http.Header, index, checkedIndex uint64) (isSameCluster bool) {
	c.clusterMutex.RLock()
	defer c.clusterMutex.RUnlock()
	actual, current := header.Get(apitypes.HeaderCluster), c.ClusterID()
	if isSameCluster = actual == current || actual == "" || current == ""; isSameCluster {
		c.raiseIndex(index, checkedIndex)
		c.indexes.recordIndex(stateMarker, index)
	}
	return isSameCluster
}

// observeModIndexes records the ModIndex of items, which are from the response with header.
func (c *Client) observeModIndexes(header http.Header, items ...Item) {
	c.clusterMutex.RLock()
	defer c.clusterMutex.RUnlock()
	if header.Get(apitypes.HeaderCluster) == c.ClusterID() {
		for i := range items {
			c.indexes.recordIndex(items[i].Key, items[i].ModIndex)
		}
	}
}

// observeWrite records the index of a write of c, which is the ModIndex of the keys that it has put.
func (c *Client) observeWrite(header http.Header, index uint64) {
	c.observeClusterIndex(header, index, 0)
	c.observeModIndexes(header, Item{Key: writeMarker, ModIndex: index})
}

// bindIndexes ties request to the cluster from which the indexes of change are. It fails with HistoryMismatch if those
// of a condition may be from an earlier one.
func (c *Client) bindIndexes(request *call, change *Txn) error {
	c.clusterMutex.RLock()
	defer c.clusterMutex.RUnlock()
	request.namesIndex, request.clusterID = namesIndex(change), c.ClusterID()
	for _, condition := range change.Conditions {
		if err := c.indexes.checkIndex(stateMarker, condition.UnchangedSince); err != nil {
			return err
		}
		err := c.indexes.checkIndex(condition.Key, condition.ModIndex)
		if err != nil && c.indexes.checkIndex(writeMarker, condition.ModIndex) != nil {
			return err
		}
	}
	return nil
}

// namesIndex reports whether the effect of change depends on an index that the caller has read.
func namesIndex(change *Txn) bool {
	if set := change.RuleSet; set != nil {
		indexes := set.RestoredIndex | set.NotPublishedSince | set.UnchangedSince | set.OmittedIndex
		if indexes|txn.ParseTargetIndex(set.RollbackTo) != 0 {
			return true
		}
	}
	return slices.ContainsFunc(change.Conditions, func(condition Condition) bool {
		return condition.ModIndex|condition.UnchangedSince != 0
	})
}
