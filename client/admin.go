package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func fetchList[T any](ctx context.Context, c *Client, path string, options []Option) ([]T, error) {
	list, err := fetchJSON[apitypes.List[T]](ctx, c, newCall(kindRead, http.MethodGet, path, nil, options...))
	return list.Items, err
}

// newChange returns an administrative call with a request ID, so that a delayed attempt cannot undo a later call.
func newChange(method, path string, body []byte, options []Option) *call {
	request := newCall(kindWrite, method, path, body, options...)
	request.requestID, request.isAdministrative = cmp.Or(request.requestID, requestIDs.GenerateID()), true
	return request
}

func newPost(path string, body any, options []Option) *call {
	return newChange(http.MethodPost, path, apitypes.Marshal(body), options)
}

func newDelete(path string, options []Option) *call {
	return newChange(http.MethodDelete, path, nil, options)
}

// requireUTF8 refuses texts that JSON would change, so that they would mean other keys.
func requireUTF8(texts ...string) error {
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return errcode.New(InvalidRequest,
				"%.200q is not UTF-8, which the prefixes and rules of guards, freezes, marks and tokens must be", text)
		}
	}
	return nil
}

func requireUTF8Prefixes(txn Txn) (err error) {
	if txn.KeepVersions != nil {
		err = requireUTF8(*txn.KeepVersions)
	}
	if txn.RuleSet != nil {
		err = cmp.Or(err, requireUTF8(txn.RuleSet.Prefix))
	}
	for _, freeze := range txn.Freeze {
		err = cmp.Or(err, requireUTF8(freeze.Prefix))
	}
	return err
}

// setPolicy commits policy, whose texts select or judge keys.
func (c *Client) setPolicy(
	ctx context.Context, path string, policy any, options []Option, texts ...string,
) (uint64, error) {
	if err := requireUTF8(texts...); err != nil {
		return 0, err
	}
	return c.commitWrite(ctx, newPost(path, policy, options))
}

func (c *Client) deletePolicy(ctx context.Context, path, prefix string, options []Option) (uint64, error) {
	return c.commitWrite(ctx, newDelete(path, append([]Option{withParameter("prefix", prefix)}, options...)))
}

// LabelSite sets labels of a roster entry, and removes those with an empty value.
func (c *Client) LabelSite(
	ctx context.Context, name string, labels map[string]string, options ...Option,
) (uint64, error) {
	return c.commitWrite(ctx,
		newPost("/v1/sites/"+url.PathEscape(name)+"/labels", apitypes.LabelChange{Labels: labels}, options))
}

// AddSites enrols sites in one transaction, or updates them. An existing site keeps the labels that are not
// given, and its prefixes if none is.
func (c *Client) AddSites(ctx context.Context, sites []Site, options ...Option) (uint64, error) {
	for i := range sites {
		if err := requireUTF8(sites[i].Prefixes...); err != nil {
			return 0, err
		}
	}
	return c.commitWrite(ctx, newPost("/v1/sites", apitypes.List[Site]{Items: sites}, options))
}

// ListSites returns the roster, retired sites included.
func (c *Client) ListSites(ctx context.Context, options ...Option) ([]Site, error) {
	return fetchList[Site](ctx, c, "/v1/sites", options)
}

// RetireSite takes a site off the roster and revokes its certificates.
func (c *Client) RetireSite(ctx context.Context, name string, options ...Option) (uint64, error) {
	return c.commitWrite(ctx, newDelete("/v1/sites/"+url.PathEscape(name), options))
}

// RevokeCertificates revokes the certificates of a site issued before issuedBefore.
func (c *Client) RevokeCertificates(
	ctx context.Context, name string, issuedBefore time.Time, options ...Option,
) (uint64, error) {
	return c.commitWrite(ctx,
		newPost("/v1/sites/"+url.PathEscape(name)+"/revoke", apitypes.Revocation{IssuedBefore: issuedBefore}, options))
}

// Revocation revokes the certificates of a voter or a former voter, or of every node if Name is "*".
type Revocation = system.Revocation

// ListRevocations returns the revocations that are not part of a Site.
func (c *Client) ListRevocations(ctx context.Context, options ...Option) ([]Revocation, error) {
	return fetchList[Revocation](ctx, c, "/v1/revocations", options)
}

// CreateToken creates a token. Its secret is generated here, only its hash is sent, and it
// cannot be retrieved later. With OutcomeUnknown the result has the secret too, and no index.
func (c *Client) CreateToken(ctx context.Context, token Token, options ...Option) (CreatedToken, error) {
	if err := requireUTF8(slices.Concat(token.ReadPrefixes, token.WritePrefixes, token.OwnedPrefixes)...); err != nil {
		return CreatedToken{}, err
	}
	request := newPost("/v1/tokens", nil, append([]Option{WithSecret(GenerateSecret())}, options...))
	request.body = apitypes.Marshal(
		apitypes.TokenRequest{Token: token, SecretHash: system.HashSecret(request.newSecret)})
	return c.commitSecret(ctx, token.Name, request)
}

// RotateToken gives a token a new secret with the same rights, which it returns as CreateToken
// does. The previous secret stays valid for rotation.Grace.
func (c *Client) RotateToken(
	ctx context.Context, name string, rotation Rotation, options ...Option,
) (CreatedToken, error) {
	request := newPost("/v1/tokens/"+url.PathEscape(name)+"/rotate", nil,
		append([]Option{WithSecret(GenerateSecret())}, options...))
	rotation.SecretHash = system.HashSecret(request.newSecret)
	request.body = apitypes.Marshal(rotation)
	created, err := c.commitSecret(ctx, name, request)
	if CodeOf(err) == OutcomeUnknown && ctx.Err() == nil {
		// If the client has rotated its own token, only the new secret may be left to ask with.
		request.token = request.newSecret
		if settled, err := c.commitSecret(ctx, name, request); err == nil {
			return settled, nil
		}
	}
	return created, err
}

// commitSecret sends a request that makes request.newSecret a secret of the token called name.
func (c *Client) commitSecret(ctx context.Context, name string, request *call) (CreatedToken, error) {
	index, err := c.commitWrite(ctx, request)
	if err != nil && CodeOf(err) != OutcomeUnknown {
		return CreatedToken{}, err
	}
	return CreatedToken{Index: index, Name: name, Secret: request.newSecret}, err
}

// GenerateSecret returns a random secret for WithSecret.
func GenerateSecret() string { return system.GenerateSecret() }

// WithSecret gives CreateToken or RotateToken the new secret, so that a program can store it before
// the call. A repeated call with the same secret succeeds without a second change.
func WithSecret(secret string) Option { return func(c *call) { c.newSecret = secret } }

// RevokePreviousSecrets ends the grace period of a rotated token.
func (c *Client) RevokePreviousSecrets(ctx context.Context, name string, options ...Option) (uint64, error) {
	return c.commitWrite(ctx, newDelete("/v1/tokens/"+url.PathEscape(name)+"/previous", options))
}

// ListTokens returns the tokens, expired ones included, without secrets.
func (c *Client) ListTokens(ctx context.Context, options ...Option) ([]Token, error) {
	return fetchList[Token](ctx, c, "/v1/tokens", options)
}

// RevokeToken deletes a token, which also ends its watches and connections.
func (c *Client) RevokeToken(ctx context.Context, name string, options ...Option) (uint64, error) {
	return c.commitWrite(ctx, newDelete("/v1/tokens/"+url.PathEscape(name), options))
}

// SetGuard creates or replaces the guard of guard.Prefix.
func (c *Client) SetGuard(ctx context.Context, guard Guard, options ...Option) (uint64, error) {
	return c.setPolicy(ctx, "/v1/guards", guard, options, guard.Prefix, guard.Schema)
}

// ListGuards returns every guard.
func (c *Client) ListGuards(ctx context.Context, options ...Option) ([]Guard, error) {
	return fetchList[Guard](ctx, c, "/v1/guards", options)
}

// DeleteGuard removes the guard of prefix.
func (c *Client) DeleteGuard(ctx context.Context, prefix string, options ...Option) (uint64, error) {
	return c.deletePolicy(ctx, "/v1/guards", prefix, options)
}

// SetFreeze refuses every change under freeze.Prefix, short of an override.
func (c *Client) SetFreeze(ctx context.Context, freeze Freeze, options ...Option) (uint64, error) {
	return c.setPolicy(ctx, "/v1/freezes", freeze, options, freeze.Prefix)
}

// ListFreezes returns every freeze.
func (c *Client) ListFreezes(ctx context.Context, options ...Option) ([]Freeze, error) {
	return fetchList[Freeze](ctx, c, "/v1/freezes", options)
}

// DeleteFreeze removes the freeze of prefix.
func (c *Client) DeleteFreeze(ctx context.Context, prefix string, options ...Option) (uint64, error) {
	return c.deletePolicy(ctx, "/v1/freezes", prefix, options)
}

// MarkVersioned starts keeping the last versions of prefix, however old.
func (c *Client) MarkVersioned(ctx context.Context, prefix string, options ...Option) (uint64, error) {
	return c.setPolicy(ctx, "/v1/versioned", VersionedPrefix{Prefix: prefix}, options, prefix)
}

// ListVersioned returns the prefixes whose versions are kept.
func (c *Client) ListVersioned(ctx context.Context, options ...Option) ([]VersionedPrefix, error) {
	return fetchList[VersionedPrefix](ctx, c, "/v1/versioned", options)
}

// UnmarkVersioned stops keeping versions of prefix and deletes those kept.
func (c *Client) UnmarkVersioned(ctx context.Context, prefix string, options ...Option) (uint64, error) {
	return c.deletePolicy(ctx, "/v1/versioned", prefix, options)
}

// ListMembers returns the voters and learners, as the leader knows them.
func (c *Client) ListMembers(ctx context.Context) ([]Member, error) {
	list, err := fetchJSON[apitypes.List[Member]](ctx, c, newCall(kindQuery, http.MethodGet, "/v1/members", nil))
	return list.Items, err
}

// AddMember adds a learner, which becomes a voter once it has caught up.
func (c *Client) AddMember(ctx context.Context, member Member, options ...Option) ([]Member, error) {
	return c.changeMembers(ctx, peer.MemberChange{Action: peer.MemberAdd, Member: member}, options)
}

// RemoveMember removes a voter.
func (c *Client) RemoveMember(ctx context.Context, name string, options ...Option) ([]Member, error) {
	return c.changeMembers(ctx, peer.MemberChange{Action: peer.MemberRemove, Name: name}, options)
}

// ReplaceMember replaces the voter called name by member.
func (c *Client) ReplaceMember(ctx context.Context, name string, member Member, options ...Option) ([]Member, error) {
	return c.changeMembers(ctx, peer.MemberChange{Action: peer.MemberReplace, Name: name, Member: member},
		options)
}

// ReplaceMemberAndRevoke is ReplaceMember for a member that keeps its name. If the leader
// accepts the change, it first revokes the certificates that were issued before issuedBefore.
func (c *Client) ReplaceMemberAndRevoke(
	ctx context.Context, member Member, issuedBefore time.Time, options ...Option,
) ([]Member, error) {
	return c.changeMembers(ctx, peer.MemberChange{
		Action: peer.MemberReplace, Name: member.Name, Member: member, RevokeBefore: issuedBefore,
	}, options)
}

// TransferLeadership makes the voter called name the leader.
func (c *Client) TransferLeadership(ctx context.Context, name string, options ...Option) ([]Member, error) {
	return c.changeMembers(ctx, peer.MemberChange{Action: peer.MemberTransfer, Name: name}, options)
}

func (c *Client) changeMembers(ctx context.Context, change peer.MemberChange, options []Option) ([]Member, error) {
	list, err := fetchJSON[apitypes.List[Member]](ctx, c, newPost("/v1/members", change, options))
	return list.Items, err
}
