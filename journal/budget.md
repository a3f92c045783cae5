# One budget for senders
