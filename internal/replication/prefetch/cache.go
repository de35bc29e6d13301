package prefetch

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// A node retains the attachments that it no longer needs, for the children that are behind it. The
// duration is that of gossip's own blocks: a child that is further behind uses catch-up anyway.
const maxRetainedSize, retentionDuration = 32 << 20, 10 * time.Second

// cache holds attachments by hash. A prefetch may have equal attachments, so each has a reference count.
type cache struct {
	items map[block.Hash]cachedAttachment
	// retained is oldest first. Each element has one reference, and retainedSize is their total size.
	retained     []retainedAttachment
	retainedSize int
	// evictedAt holds, for retentionDuration, when an attachment was dropped. Without it, a child's request would
	// wait for that attachment to arrive. evictions lists its keys, oldest first.
	evictedAt map[block.Hash]time.Duration
	evictions []retainedAttachment
}

type cachedAttachment struct {
	data           []byte
	referenceCount int
}

type retainedAttachment struct {
	info       block.AttachmentInfo
	retainedAt time.Duration
}

// getData returns nil if the attachment is not held.
func (c *cache) getData(hash block.Hash) []byte { return c.items[hash].data }

func (c *cache) addReference(hash block.Hash, data []byte) {
	item, isHeld := c.items[hash]
	if !isHeld {
		item.data = data
	}
	item.referenceCount++
	c.items[hash] = item
}

// releaseLater takes over one reference, until that exceeds a limit of retention.
func (c *cache) releaseLater(now time.Duration, info block.AttachmentInfo) {
	c.retained, c.retainedSize = append(c.retained, retainedAttachment{info, now}), c.retainedSize+info.Size
	c.releaseExpired(now)
}

func (c *cache) releaseExpired(now time.Duration) {
	for len(c.retained) > 0 && (c.retainedSize > maxRetainedSize || now-c.retained[0].retainedAt >= retentionDuration) {
		info := c.retained[0].info
		c.retained, c.retainedSize = c.retained[1:], c.retainedSize-info.Size
		item := c.items[info.Hash]
		if item.referenceCount--; item.referenceCount > 0 {
			c.items[info.Hash] = item
		} else {
			delete(c.items, info.Hash)
			c.evictedAt[info.Hash], c.evictions = now, append(c.evictions, retainedAttachment{info, now})
		}
	}
	for ; len(c.evictions) > 0 && now-c.evictions[0].retainedAt >= retentionDuration; c.evictions = c.evictions[1:] {
		if hash := c.evictions[0].info.Hash; now-c.evictedAt[hash] >= retentionDuration {
			delete(c.evictedAt, hash)
		}
	}
}
