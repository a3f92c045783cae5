package client

import (
	"context"

	"github.com/leasemap/leasemap/api"
)

const settingsPath = "/v1/settings"

// Settings lists the cluster's settings.
func (c *Client) Settings(ctx context.Context) (answer api.SettingsAnswer, err error) {
	err = c.Get(ctx, settingsPath, nil, &answer)
	return answer, err
}

// ChangeSetting changes a setting for the whole cluster. It needs the admin token, and takes
// effect at most once.
func (c *Client) ChangeSetting(ctx context.Context, change api.SettingChange) (answer api.SettingChanged, err error) {
	if err = c.ticket(ctx, api.TicketRequest{Setting: &change}, &change.Ticket); err == nil {
		err = c.Post(ctx, settingsPath, change, &answer)
	}
	return answer, err
}
