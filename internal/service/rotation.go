package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// RotateToken gives the token called name a new secret with the same rights. Its previous
// secrets stay valid for the grace period, but no longer than they would have been.
func (s *Service) RotateToken(
	ctx context.Context, caller *Caller, name string, request apitypes.Rotation,
) (created apitypes.CreatedToken, err error) {
	created.Name = name
	created.Secret, request.SecretHash = chooseSecret(request.SecretHash)
	ctx = WithArguments(ctx, request.SecretHash) // An attempt with another generated secret is another change.
	gracePeriod, graceErr := parseLifetime("grace", request.Grace, apitypes.DefaultGracePeriod)
	lifetime, lifetimeErr := parseLifetime("expires_in", request.ExpiresIn, 0)
	if err := cmp.Or(graceErr, lifetimeErr); err != nil {
		return created, err
	}
	now, err := s.fetchClusterTime(ctx, caller)
	if err != nil {
		return created, err
	}
	created.Index, err = updateTable(ctx, s, caller, system.Tokens, "rotate token "+name,
		func(state kv.Reader) ([]kv.Op, error) {
			secrets, others, err := s.findSecrets(state, name)
			if err != nil {
				return nil, err
			}
			next := secrets[0]
			if next.SecretHash == request.SecretHash {
				return nil, nil // An earlier attempt committed.
			}
			if _, isTaken := state.GetItem(kv.System, system.Tokens.Key(request.SecretHash)); isTaken {
				return nil, errcode.New(errcode.InvalidRequest, "secret_hash is that of an existing token")
			}
			next.SecretHash, next.IsPrevious = request.SecretHash, false
			next.SetLifetime(now, cmp.Or(lifetime, secrets[0].GetLifetime()))
			if err := cmp.Or(validateToken(&next), checkAdministrator(name, append(others, next))); err != nil {
				return nil, err
			}
			ops := append(buildGraceOps(secrets, now, gracePeriod), system.Tokens.Put(next.SecretHash, next))
			if next.Join != "" {
				ops = append(ops, system.JoinedSites.Put(next.Join, next.Join))
			}
			return ops, nil
		})
	return created, err
}

// buildGraceOps returns the operations that end secrets within gracePeriod of now.
func buildGraceOps(secrets []system.Token, now time.Time, gracePeriod time.Duration) (ops []kv.Op) {
	for _, secret := range secrets {
		if gracePeriod == 0 || secret.CheckExpiry(now) != nil {
			ops = append(ops, system.Tokens.Delete(secret.SecretHash))
			continue
		}
		end := now.Add(gracePeriod).Truncate(time.Millisecond)
		if secret.ExpiresAt.IsZero() || secret.ExpiresAt.After(end) {
			secret.ExpiresAt = end
		}
		secret.IsPrevious = true
		ops = append(ops, system.Tokens.Put(secret.SecretHash, secret))
	}
	return ops
}

// RevokePreviousSecrets ends the grace periods of the token called name.
func (s *Service) RevokePreviousSecrets(ctx context.Context, caller *Caller, name string) (uint64, error) {
	return updateTable(ctx, s, caller, system.Tokens, "revoke the previous secrets of token "+name,
		func(state kv.Reader) ([]kv.Op, error) {
			secrets, _, err := s.findSecrets(state, name)
			secrets = slices.DeleteFunc(secrets, func(secret system.Token) bool { return !secret.IsPrevious })
			return buildGraceOps(secrets, time.Time{}, 0), err
		})
}

// parseLifetime returns defaultValue for an empty text.
func parseLifetime(name, text string, defaultValue time.Duration) (time.Duration, error) {
	const maxLifetime = 100 * 365 * 24 * time.Hour
	if text == "" {
		return defaultValue, nil
	}
	lifetime, err := time.ParseDuration(text)
	// If 0 is the default, it stands for no expiry, which a client that sends "0s" does not mean.
	if err != nil || lifetime < 0 || lifetime > maxLifetime || lifetime == 0 && defaultValue == 0 {
		return 0, errcode.New(errcode.InvalidRequest,
			`%s is %.64q, expected a positive duration of up to 100 years, such as "720h"`, name, text)
	}
	return lifetime, nil
}
