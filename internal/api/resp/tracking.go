package resp

import "github.com/hulvane/epilog/internal/model/errcode"

// Client-side caching lets a client keep a reply until the server invalidates it, and a server may do that at any
// time. A node tracks no keys, so it invalidates everything right after each reply that the client asked to cache.
// A client that turns tracking on by default, as valkey-go does, then works and never keeps an old value.

// invalidateAll is the push message that empties a client's cache.
const invalidateAll = ">2\r\n$10\r\ninvalidate\r\n_\r\n"

var errTrackingMode = errcode.New(errcode.InvalidRequest, "CLIENT TRACKING is supported only as ON OPTIN with RESP3; "+
	"turn client-side caching off, since this node is already a local copy")

func (s *session) executeTracking(options [][]byte) error {
	isOff := len(options) == 1 && parseKeyword(options[0]) == "OFF"
	isOptIn := len(options) >= 2 && parseKeyword(options[0]) == "ON" && parseKeyword(options[1]) == "OPTIN"
	hasOtherOption := len(options) > 3 || len(options) == 3 && parseKeyword(options[2]) != "NOLOOP"
	if isSupported := isOff || isOptIn && !hasOtherOption && s.reply.isRESP3; !isSupported {
		return errTrackingMode
	}
	s.isTracking = isOptIn
	s.reply.writeOK()
	return nil
}

func (s *session) executeCaching(argument []byte) error {
	if !s.isTracking || !s.reply.isRESP3 || parseKeyword(argument) != "YES" {
		return redisError("ERR CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode")
	}
	s.cachesNextReply = true
	s.reply.writeOK()
	return nil
}

// invalidateCachedReply follows the command after CLIENT CACHING YES. A MULTI block counts as one.
func (s *session) invalidateCachedReply() {
	if s.multi != nil {
		s.cachesNextReply = true
	} else {
		s.reply.data = append(s.reply.data, invalidateAll...) // It must not fail, so it bypasses the budget.
	}
}
