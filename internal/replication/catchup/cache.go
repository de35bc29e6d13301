package catchup

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxCacheSize holds a compressed snapshot of the reference size.
	maxCacheSize = 1 << 30
	// cacheLifetime is how long the cache outlives the last poll for chunks. Receivers
	// poll every second.
	cacheLifetime = 10 * time.Second
)

// chunkCache keeps the responses that an empty store received on disk while peers
// are downloading a snapshot, so that other empty stores get them without another
// compression. Its files stay out of the page cache, which local reads need.
// Any failure is a cache miss. It is safe for concurrent use.
type chunkCache struct {
	directory string

	mutex     sync.Mutex
	checksums map[block.Hash]uint64
	size      int
	// Nothing is added after expiresAt.
	expiresAt time.Time
}

func (c *chunkCache) extendLifetime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expiresAt = time.Now().Add(cacheLifetime)
}

func (c *chunkCache) addResponse(hash block.Hash, response []byte) {
	checksum := xxhash.Sum64(response)
	c.mutex.Lock()
	_, isCached := c.checksums[hash]
	isAdded := !isCached && c.size+len(response) <= maxCacheSize && time.Now().Before(c.expiresAt)
	if isAdded {
		c.checksums[hash], c.size = checksum, c.size+len(response)
	}
	c.mutex.Unlock()
	if isAdded && os.MkdirAll(c.directory, 0o700) == nil {
		// A partial file fails its checksum.
		_ = fsutil.WriteFileUncached(filepath.Join(c.directory, hash.String()), response, 0o600)
	}
}

func (c *chunkCache) findResponse(hash block.Hash) ([]byte, bool) {
	c.mutex.Lock()
	checksum, isCached := c.checksums[hash]
	c.mutex.Unlock()
	if !isCached {
		return nil, false
	}
	response, err := fsutil.ReadFileUncached(filepath.Join(c.directory, hash.String()))
	return response, err == nil && xxhash.Sum64(response) == checksum
}

func (c *chunkCache) clearIfExpired() {
	c.mutex.Lock()
	isExpired := c.size > 0 && time.Now().After(c.expiresAt)
	c.mutex.Unlock()
	if isExpired {
		c.clear()
	}
}

func (c *chunkCache) clear() {
	c.mutex.Lock()
	c.checksums, c.size = map[block.Hash]uint64{}, 0
	c.mutex.Unlock()
	_ = os.RemoveAll(c.directory) // The next call removes what remains.
}
