package client

import (
	"context"
	"io"
)

// OpenBackup starts a backup of the member's own node and returns its tar archive, which the caller
// must close. It makes one attempt, which only ctx limits.
func (c *Client) OpenBackup(ctx context.Context) (io.ReadCloser, error) {
	response, err := c.openResponse(ctx, c.endpoints[0], request{path: "/v1/backup"})
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}
